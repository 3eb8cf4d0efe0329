// The frame around both pages: navigation, search, the cluster's health, and the request for a token.

import { render } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { access, findNumber, read, signIn } from "./api";
import { Cluster } from "./cluster/page";
import { count } from "./format";
import { Investigate } from "./investigate/page";
import { type Live, useLive } from "./live";
import { setRegion } from "./region";
import { linkTo, route } from "./route";
import type { Stamp, Status } from "./shapes";
import { useSignal } from "./signal";

function Console() {
  const state = useSignal(access);
  return state === "granted" ? <Pages /> : <SignIn isRefused={state === "refused"} />;
}

function Pages() {
  const at = useSignal(route);
  const workers = String(at.page === "cluster");
  const status = useLive(`status ${workers}`, () => read<Status>("status", { workers }));
  useEffect(() => status.value && setRegion(status.value.region), [status.value]);
  const health = status.value?.health;
  const trouble = status.error?.message ?? (health?.state === "running" ? undefined : health?.detail);
  return (
    <>
      <header class="masthead">
        <Brand />
        <nav>
          <a href="#/" aria-current={at.page === "investigate"}>
            Investigate
          </a>
          <a href="#/cluster" aria-current={at.page === "cluster"}>
            Cluster
          </a>
        </nav>
        <Search />
        <HealthBadge status={status} />
      </header>
      {trouble && (
        <p class="notice" role="alert">
          Results may be out of date: {trouble}.
        </p>
      )}
      {status.value?.replicas_warning && (
        <p class={`notice ${status.value.replicas.some(({ disputed }) => disputed) ? "grave" : ""}`} role="alert">
          {status.value.replicas_warning}.
        </p>
      )}
      {status.value?.programs.map(
        ({ name, switched_off }) =>
          switched_off && (
            <p key={name} class="notice grave" role="alert">
              The program {name} is switched off, since it {switched_off.reason}.
            </p>
          ),
      )}
      {at.page === "cluster" ? <Cluster status={status} /> : <Investigate subscriber={at.subscriber} />}
    </>
  );
}

function Brand() {
  return (
    <h1 class="brand">
      <img src="console/icon.svg" alt="" />
      Tidewater
    </h1>
  );
}

function Search() {
  const field = useRef<HTMLInputElement>(null);
  const [trouble, setTrouble] = useState<string>();
  const submit = async (event: Event) => {
    event.preventDefault();
    try {
      location.hash = linkTo(await findNumber(field.current!.value));
    } catch (error) {
      setTrouble((error as Error).message);
    }
  };
  return (
    <form role="search" onSubmit={submit}>
      <input
        ref={field}
        type="search"
        required
        placeholder="Find a subscriber by number"
        aria-label="Find a subscriber by number"
        onInput={() => setTrouble(undefined)}
      />
      {trouble && <p class="notice">Not found: {trouble}.</p>}
    </form>
  );
}

function HealthBadge({ status: { value, error } }: { status: Live<Status & Stamp> }) {
  const text = error ? "Reconnecting" : value ? `Superstep ${count(value.superstep)}` : "Connecting";
  return (
    <span
      class={`health-badge ${value?.health.state === "running" && !value.replicas_warning && !error ? "good" : "raised"}`}
      title={error?.message}
    >
      {text}
    </span>
  );
}

function SignIn({ isRefused }: { isRefused: boolean }) {
  const [token, setToken] = useState("");
  const submit = (event: Event) => {
    event.preventDefault();
    signIn(token.trim());
  };
  return (
    <form class="card sign-in" onSubmit={submit}>
      <Brand />
      <p>
        This gateway needs a token. An operator can make one with <code>tidewater token</code>.
      </p>
      <input
        type="password"
        aria-label="Token"
        placeholder="tw_…"
        required
        pattern="\s*[!-~]+\s*"
        autofocus
        value={token}
        onInput={(event) => setToken(event.currentTarget.value)}
      />
      {isRefused && (
        <p class="notice" role="alert">
          That token is unknown, or has been revoked.
        </p>
      )}
      <button class="primary">Sign in</button>
    </form>
  );
}

render(<Console />, document.body);
