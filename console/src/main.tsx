// The frame around the pages: navigation, search, the cluster's health, and the request for a token.

import { render } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { access, findNumber, isLasting, isSignedIn, read, Refusal, signIn, signOut } from "./api";
import { PathPage } from "./ask/path";
import { QueryPage } from "./ask/query";
import { useBearer } from "./bearer";
import { CasesPage } from "./cases/page";
import { Cluster } from "./cluster/page";
import { OutcomesElsewhere, OutcomesUnnamed } from "./investigate/marks";
import { Investigate } from "./investigate/page";
import { type Live, useFailure, useLive } from "./live";
import { Superstep } from "./parts";
import { keepDoubleClicksOnOneButton } from "./presses";
import { setRegion } from "./region";
import { ReviewPage } from "./review/page";
import { go, linkTo, type Route, route } from "./route";
import { RulesPage } from "./rules/page";
import type { Stamp, Status } from "./shapes";
import { useSignal } from "./signal";
import { useTitle } from "./title";
import { warningsOf } from "./warnings";
import { setWindow } from "./window";

/** The pages beside the investigation, each under the kind of its addresses. */
const PAGES = { review: "Review", rules: "Rules", query: "Query", path: "Path", cases: "Cases", cluster: "Cluster" };

function Console() {
  const state = useSignal(access);
  return state === "granted" ? <Pages /> : <SignIn isRefused={state === "refused"} />;
}

function Pages() {
  const at = useSignal(route);
  const isCluster = at.kind === "cluster";
  const isInvestigating = !(at.kind in PAGES);
  // The investigation goes on behind the other pages, so that it keeps its alerts and its case.
  const investigation = useRef<Route>(undefined);
  const lastVisits = useRef(new Map<string, string>());
  if (isInvestigating) investigation.current = at;
  else lastVisits.current.set(at.kind, at.hash);
  const live = useLive(`status ${isCluster}`, () => read<Status>("status", { workers: String(isCluster) }), {
    isCheap: true,
  });
  // A change of page asks another question, and the warnings stay until that is answered.
  const latest = useRef(live);
  if (live.value ?? live.error) latest.current = { value: live.value ?? latest.current.value, error: live.error };
  const status = latest.current;
  useEffect(() => status.value && setRegion(status.value.region), [status.value]);
  useEffect(() => status.value && setWindow(status.value.window_s), [status.value]);
  const warnings = warningsOf(status);
  return (
    <>
      <header class="masthead">
        {isInvestigating && (
          <button
            class="skip"
            onClick={() => document.querySelector<HTMLElement>(".marks :is(input, button)")?.focus()}
          >
            Skip to marking this subscriber
          </button>
        )}
        <Brand />
        <nav>
          <a href={(!isInvestigating && investigation.current?.hash) || "#/"} aria-current={isInvestigating}>
            Investigate
          </a>
          {Object.entries(PAGES).map(([kind, name]) => (
            <a href={lastVisits.current.get(kind) ?? `#/${kind}`} aria-current={at.kind === kind}>
              {name}
            </a>
          ))}
        </nav>
        <Search page={isInvestigating ? "investigation" : at.kind} />
        <HealthBadge status={status} isWell={warnings.length === 0} />
        <SignedIn />
      </header>
      <div class={status.error ? "pages outdated" : "pages"}>
        {investigation.current && <Investigate at={investigation.current} isHidden={!isInvestigating} />}
        {at.kind === "review" && <ReviewPage />}
        {at.kind === "rules" && <RulesPage />}
        {at.kind === "query" && <QueryPage sql={at.sql} programs={status.value?.programs ?? []} />}
        {at.kind === "path" && <PathPage key={at.hash} from={at.from} to={at.to} />}
        {at.kind === "cases" && <CasesPage id={at.id} />}
        {isCluster && <Cluster status={status} />}
      </div>
      {/* Above the pages these would push every row under the pointer aside as they came and went. */}
      {warnings.length > 0 && (
        <div role="alert">
          {warnings.map(({ text, isGrave }) => (
            <p class={isGrave ? "notice grave" : "notice"}>{text}</p>
          ))}
        </div>
      )}
      <OutcomesElsewhere />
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

function SignedIn() {
  const { name, role } = useBearer() ?? {};
  if (!isSignedIn()) return null;
  return (
    <div class="bearer">
      {name && (
        <span title={`${name}, with the role ${role}`}>
          <bdi>{name}</bdi> ({role})
        </span>
      )}
      <button class="link" onClick={signOut}>
        Sign out
      </button>
    </div>
  );
}

function Search({ page }: { page: string }) {
  const field = useRef<HTMLInputElement>(null);
  const [failure, setFailure] = useFailure();
  // Not at each change of address, since the console opens the top ring by itself.
  useLayoutEffect(() => setFailure(), [page]);
  const submit = async (event: Event) => {
    event.preventDefault();
    setFailure();
    try {
      go(linkTo(await findNumber(field.current!.value)));
    } catch (error) {
      setFailure(error);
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
        onInput={() => setFailure()}
      />
      {failure && (
        <p class="notice">
          {isLasting(failure) ? "Not found" : "Not searched"}: {failure.message}.
        </p>
      )}
    </form>
  );
}

function HealthBadge({ status: { value, error }, isWell }: { status: Live<Status & Stamp>; isWell: boolean }) {
  const isForbidden = error instanceof Refusal && error.status === 403;
  const text = isForbidden ? (
    "Not allowed"
  ) : error ? (
    "Reconnecting"
  ) : value ? (
    <>
      Superstep <Superstep number={value.superstep} />
    </>
  ) : (
    "Connecting"
  );
  return (
    <span class={`health-badge ${value && isWell ? "good" : "raised"}`} title={error?.message}>
      {text}
    </span>
  );
}

function SignIn({ isRefused }: { isRefused: boolean }) {
  const [token, setToken] = useState("");
  useTitle("Sign in");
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
      <OutcomesUnnamed />
      <button class="primary">Sign in</button>
    </form>
  );
}

keepDoubleClicksOnOneButton();
render(<Console />, document.body);
