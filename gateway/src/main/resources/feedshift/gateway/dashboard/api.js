// The admin API of the gateway that served this page, which relays to the other data center.

const KEY = "feedshift-admin-token";
const TIMEOUT_MS = 10_000;

export const token = {
  get: () => sessionStorage.getItem(KEY),
  set: (value) => sessionStorage.setItem(KEY, value),
  forget: () => sessionStorage.removeItem(KEY),
};

/** A call that failed. Its status is 0 if nothing came back. */
export class Failure extends Error {
  constructor(status, detail, field = "", answeredBy = "") {
    super(detail);
    this.status = status;
    this.field = field;
    this.answeredBy = answeredBy;
  }
}

/** A GET, or a POST if there is a command. Parameters that are empty are left out. Only `parameters.dc` may answer. */
export async function call(path, parameters, command, headers = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const meant = parameters.dc ? { "Feedshift-Dc": parameters.dc } : {};
  let response, answer;
  try {
    response = await fetch(`v1/admin/${path}?${query}`, {
      method: command ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token.get()}`, "Content-Type": "application/json", ...meant, ...headers },
      body: JSON.stringify(command),
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    answer = await response.json();
  } catch {
    throw new Failure(0, `the gateway at ${location.host}, which served this page, does not answer`);
  }
  if (!response.ok) throw new Failure(response.status, answer.detail, answer.field, response.headers.get("Feedshift-Dc"));
  const answeredBy = response.headers.get("Feedshift-Dc") ?? answer.dc ?? parameters.dc;
  if (parameters.dc && answeredBy !== parameters.dc) throw new Failure(421, `the ${answeredBy} answered in its place`);
  return answer;
}

/** A GET that is soon repeated. It does not wait for a silent side, since all tabs share six connections. */
export const pollOnce = (path, parameters) => call(path, parameters, undefined, { "Feedshift-Poll": "true" });
