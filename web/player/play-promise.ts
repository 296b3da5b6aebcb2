/** What `play()` returns. As for a <video>, all the calls that wait share one fate. */
export class PlayPromise {
  private promise?: Promise<void>;
  private settle?: { resolve: () => void; reject: (error: DOMException) => void };

  get(): Promise<void> {
    this.promise ??= new Promise((resolve, reject) => (this.settle = { resolve, reject }));
    // The player has told the student, so a page need not handle it.
    this.promise.catch(() => undefined);
    return this.promise;
  }

  resolve(): void {
    this.settle?.resolve();
    this.promise = this.settle = undefined;
  }

  reject(name: string, message: string): void {
    this.settle?.reject(new DOMException(message, name));
    this.promise = this.settle = undefined;
  }
}
