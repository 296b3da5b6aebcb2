export function part<Part extends HTMLElement>(
  selector: string,
  within: ParentNode = document,
): Part {
  return within.querySelector<Part>(selector)!;
}

export function copyOf<Part extends HTMLElement>(template: string): Part {
  return document.importNode(part<HTMLTemplateElement>(template).content, true)
    .firstElementChild as Part;
}

export function parameter(name: string): string | null {
  return new URLSearchParams(location.search).get(name);
}

/** An address of this page. It keeps the launch's language. */
export function addressOf(parameters: Record<string, string | number | undefined> = {}): string {
  const address = new URL("./", location.href);
  for (const [name, value] of Object.entries({
    ...parameters,
    lang: parameter("lang") ?? undefined,
  }))
    if (value !== undefined) address.searchParams.set(name, String(value));
  return address.href;
}

/** Changes the address, and adds nothing to the history. An empty value is left out. */
export function setParameter(name: string, value: string): void {
  const address = new URL(location.href);
  if (value) address.searchParams.set(name, value);
  else address.searchParams.delete(name);
  history.replaceState(history.state, "", address);
}
