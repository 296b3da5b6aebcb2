import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import Provider, { type ClientMetadata } from "oidc-provider";

export const LTI = "https://purl.imsglobal.org/spec/lti/claim/";
export const DEEP_LINKING = "https://purl.imsglobal.org/spec/lti-dl/claim/";
const CLIENT = "convoy-tool";

// LTI's storage for tools that have no cookies.
const STORAGE = `<script>
  const values = new Map();
  onmessage = ({ data: { subject, message_id, key, value }, origin, source }) => {
    if (subject === "lti.put_data") values.set(origin + key, value);
    const answer = { subject: subject + ".response", message_id, key, value: values.get(origin + key) };
    // A tool that asked twice may have moved on.
    source?.postMessage(answer, origin);
  };
</script>`;

// Its frame is added after the tool has begun, and listens later still.
const LATE_STORAGE = `<script>
  const frame = Object.assign(document.createElement("iframe"), { name: "late", hidden: true });
  setTimeout(() => document.body.append(frame), 600);
  setTimeout(() => (frame.src = "/storage"), 1200);
</script>`;

export interface Link {
  course: string;
  /** The custom parameter. */
  lecture?: number;
  /** Of the link's address, with its "?". */
  query?: string;
  messageType?: string;
  teacher?: boolean;
  locale?: string;
  /** The custom parameter `t`. */
  moment?: string;
  /** The course page offers its tools storage, in itself or in a frame of this name. */
  storage?: string;
  newWindow?: boolean;
  /** By how many seconds the platform's clock is behind. */
  clockBehind?: number;
}

function claimsOf(link: Link, target: string, issuer: string): Record<string, unknown> {
  const claims = {
    message_type: link.messageType ?? "LtiResourceLinkRequest",
    version: "1.3.0",
    deployment_id: "1",
    target_link_uri: target,
    resource_link: { id: "link-1" },
    roles: [
      `http://purl.imsglobal.org/vocab/lis/v2/membership#${link.teacher ? "Instructor" : "Learner"}`,
    ],
    launch_presentation: { locale: link.locale },
    context: { id: link.course, label: "LABEL", title: "A course" },
    custom: { lecture: link.lecture?.toString(), t: link.moment },
  };
  return {
    ...Object.fromEntries(Object.entries(claims).map(([name, value]) => [LTI + name, value])),
    [`${DEEP_LINKING}deep_linking_settings`]: {
      deep_link_return_url: `${issuer}/picked`,
      accept_types: ["ltiResourceLink"],
      data: "opaque",
    },
  };
}

/**
 * A course platform. An LTI launch is an OpenID Connect sign-in with some more claims, and all of
 * that sign-in is the work of oidc-provider: it checks the tool's request, keeps the session, signs,
 * posts the answer and publishes its keys. This adds the claims and the course page.
 */
export class Platform {
  private readonly server = createServer((request, response) => void this.serve(request, response));
  private provider!: Provider;
  private issuer = "";
  /** Of a launch. Moodle's is a minute. */
  private lifetime = 60;

  constructor(private readonly tool: string) {}

  /** Returns the lines for Convoy's [platform] table. Its site differs from the tool's. */
  async start(): Promise<string> {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.issuer = `http://localhost:${(this.server.address() as AddressInfo).port}`;
    this.changeKey("RS256");
    return `issuer = "${this.issuer}"
      keys_url = "${this.issuer.replace("localhost", "127.0.0.1")}/jwks"
      login_url = "${this.issuer}/auth"
      client_id = "${CLIENT}"`;
  }

  stop(): void {
    this.server.close();
    this.server.closeAllConnections();
  }

  /** The course page, which signs the student in and launches the link in a frame. */
  pageFor(student: string, link: Link): string {
    return `${this.issuer}/auth?${new URLSearchParams({
      client_id: "course-page",
      response_type: "none",
      scope: "openid",
      login_hint: student,
      state: JSON.stringify({ student, link }),
    }).toString()}`;
  }

  changeKey(algorithm: "RS256" | "ES256"): void {
    const { privateKey } =
      algorithm === "RS256"
        ? generateKeyPairSync("rsa", { modulusLength: 2048 })
        : generateKeyPairSync("ec", { namedCurve: "P-256" });
    const client = (id: string, address: string, type: "none" | "id_token"): ClientMetadata => ({
      client_id: id,
      redirect_uris: [address],
      response_types: [type],
      grant_types: ["implicit"].slice(0, type === "none" ? 0 : 1),
      token_endpoint_auth_method: "none",
      id_token_signed_response_alg: algorithm,
    });
    const provider: Provider = new Provider(this.issuer, {
      clients: [
        client(CLIENT, `${this.tool}/lti/launch`, "id_token"),
        client("course-page", `${this.issuer}/course`, "none"),
      ],
      responseTypes: ["id_token", "none"],
      jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid: randomUUID() }] },
      cookies: { keys: [randomUUID()], long: { sameSite: "none" } },
      ttl: { IdToken: () => this.lifetime, Session: 3600, Grant: 3600, Interaction: 3600 },
      features: { devInteractions: { enabled: false } },
      extraParams: ["lti_message_hint"],
      claims: { openid: ["sub", ...Object.keys(claimsOf({ course: "" }, "", ""))] },
      findAccount: ({ oidc }, sub) => ({
        accountId: sub,
        claims: () => {
          const link = JSON.parse(oidc.params?.lti_message_hint as string) as Link;
          return { sub, ...claimsOf(link, this.targetOf(link), this.issuer) };
        },
      }),
      loadExistingGrant: async ({ oidc }) => {
        const grant = new provider.Grant({
          clientId: oidc.client?.clientId,
          accountId: oidc.session?.accountId,
        });
        grant.addOIDCScope("openid");
        await grant.save();
        return grant;
      },
    });
    this.provider = provider;
  }

  private targetOf(link: Link): string {
    return `${this.tool}/${link.query ?? ""}`;
  }

  private async serve(request: IncomingMessage, response: ServerResponse): Promise<void> {
    // With storage, the tool's own page sends its frame back here, which a lax cookie would not follow.
    // The provider marks none as secure over HTTP, though browsers allow that for localhost.
    const setHeader = response.setHeader.bind(response);
    response.setHeader = (name, value) =>
      setHeader(
        name,
        /^set-cookie$/i.test(name) ? [value].flat().map((cookie) => `${cookie}; secure`) : value,
      );
    const { pathname, searchParams } = new URL(request.url ?? "", this.issuer);
    if (pathname.startsWith("/interaction/")) {
      const { params } = await this.provider.interactionDetails(request, response);
      const login = { accountId: params.login_hint as string };
      return this.provider.interactionFinished(request, response, { login });
    }
    response.setHeader("Content-Type", "text/html; charset=utf-8");
    if (pathname === "/storage") return void response.end(STORAGE);
    if (pathname === "/picked") return void request.pipe(response);
    if (pathname !== "/course") return this.provider.callback()(request, response);
    const { student, link } = JSON.parse(searchParams.get("state") ?? "") as {
      student: string;
      link: Link;
    };
    this.lifetime = 60 - (link.clockBehind ?? 0);
    const fields = Object.entries({
      iss: this.issuer,
      client_id: CLIENT,
      login_hint: student,
      target_link_uri: this.targetOf(link),
      lti_message_hint: JSON.stringify(link),
      ...(link.storage && { lti_storage_target: link.storage }),
    }).map(([name, value]) => `<input type=hidden name=${name} value='${value}'>`);
    const storage =
      { _parent: STORAGE, late: LATE_STORAGE }[link.storage ?? ""] ??
      `<iframe name=kept src=/storage hidden></iframe>`;
    response.end(`${storage}<iframe name=tool width=1000 height=750 allow="autoplay; fullscreen"></iframe>
      <form method=post target=${link.newWindow ? "_self" : "tool"} action="${this.tool}/lti/login">${fields.join("")}</form>
      <script>onload = () => document.forms[0].submit()</script>`);
  }
}
