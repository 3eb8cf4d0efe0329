// The rules that the cluster keeps: writing one, seeing who matches it, and following it.

import { useState } from "preact/hooks";
import { query, read, withPin } from "../api";
import { onlyReads, useIsReader } from "../bearer";
import { counted } from "../format";
import { ruleToWatch } from "../investigate/alerts";
import { useLive, useOnce } from "../live";
import { Card, Empty, Pending, Subscriber, Superstep, Trouble } from "../parts";
import { useRemembered } from "../remembered";
import { go } from "../route";
import type { Id, Rule } from "../shapes";
import { useTitle } from "../title";
import { areSame, changeRule, type Conditions, readRules } from "./orders";

const LISTED_MAX = 100;

/** `stored` is the rule that it began as. */
type Draft = { name: string; when: string; until: string; stored?: Rule };

const BLANK: Draft = { name: "", when: "", until: "" };

const draftOf = (stored: Rule): Draft => ({ name: stored.name, when: stored.when, until: stored.until ?? "", stored });

/** The one condition under which an alert opens. */
function opening({ when, until }: Conditions) {
  const closed = (sql: string) => (sql.includes("--") ? `(${sql}\n)` : `(${sql})`);
  return closed(when) + (until === null ? "" : ` AND CASE WHEN ${closed(until)} THEN false ELSE true END`);
}

async function matchesOf(rule: Conditions) {
  // A query would also answer conditions that no feed can follow.
  await read("rules/check", {}, { rule, ids: [] });
  const matching = `FROM subscribers WHERE ${opening(rule)}`;
  return withPin(async (moment) => {
    const { rows, complete, superstep } = await query(`SELECT count(*) ${matching}`, moment);
    const first = await query(`SELECT id ${matching} ORDER BY id LIMIT ${LISTED_MAX}`, moment);
    return { total: Number(rows[0]![0]), complete, superstep, ids: first.rows.map(([id]) => id as Id) };
  });
}

export function RulesPage() {
  useTitle("Rules");
  const [ordersGiven, setOrdersGiven] = useState(0);
  const list = useLive(`rules ${ordersGiven}`, readRules);
  const [draft, setDraft] = useRemembered("rule draft", BLANK);
  const [tried, setTried] = useState<{ rule: Conditions; at: number }>();
  const [trouble, setTrouble] = useState<string>();
  const isReader = useIsReader();
  const [isDropping, setDropping] = useState(false);
  const edit = (next: Draft) => {
    setDraft(next);
    setTried(undefined);
    setTrouble(undefined);
    setDropping(false);
  };
  const [name, stored] = [draft.name.trim(), draft.stored];
  const conditions = { when: draft.when.trim(), until: draft.until.trim() || null };
  const isStored = stored?.name === name;
  const seen = isStored ? stored : undefined;
  const present = list.value ? list.value.rules.find((rule) => rule.name === name) : seen;
  const isOvertaken = isStored && !areSame(present, seen);
  const isSaved = isStored && !isOvertaken && areSame(seen, conditions);
  const order = async (wanted?: Conditions) => {
    try {
      await changeRule(name, seen, wanted);
      edit(wanted ? draftOf({ name, ...wanted }) : BLANK);
    } catch (error) {
      setTrouble((error as Error).message);
      setDropping(false);
    }
    setOrdersGiven((given) => given + 1);
  };
  const save = (event: Event) => {
    event.preventDefault();
    order(conditions);
  };
  /** What the analyst has typed stays. */
  const catchUp = () => edit(present && areSame(seen, conditions) ? draftOf(present) : { ...draft, stored: present });
  const follow = () => {
    ruleToWatch.set(opening(conditions));
    go("#/");
  };
  const field = (key: "name" | "when" | "until") => ({
    value: draft[key],
    spellcheck: false,
    onInput: ({ currentTarget }: { currentTarget: { value: string } }) =>
      edit({ ...draft, [key]: currentTarget.value }),
  });
  const notice = trouble ?? (isSaved ? present?.fault : undefined);
  const aside = (
    <button class="plain" onClick={() => edit(BLANK)}>
      New rule
    </button>
  );
  return (
    <main class="sided">
      <Card name="Rules" aside={aside}>
        {list.value?.rules.length === 0 && <Empty>No rule has been stored yet.</Empty>}
        <div class="scroll choices">
          {list.value?.rules.map((rule) => (
            <button key={rule.name} aria-current={rule.name === stored?.name} onClick={() => edit(draftOf(rule))}>
              <b>{rule.name}</b>
              <span class="faint">{rule.fault ? "Cannot be followed now" : rule.when}</span>
            </button>
          ))}
        </div>
        <Trouble live={list} />
      </Card>
      <div class="column">
        <form class="card conditions" aria-label="Rule" onSubmit={save}>
          <label>
            Name <input required placeholder="wangiri" {...field("name")} />
          </label>
          <label>
            When <textarea required rows={2} placeholder="score >= 500 AND NOT flagged" {...field("when")} />
          </label>
          <label>
            Until <textarea rows={2} placeholder="Optional: what closes an alert" {...field("until")} />
          </label>
          <footer>
            <button class="primary" disabled={isSaved || isOvertaken || isReader}>
              {isSaved ? "Stored" : isStored ? "Replace" : "Store"}
            </button>
            <button
              type="button"
              class="plain"
              disabled={!conditions.when}
              onClick={() => setTried({ rule: conditions, at: performance.now() })}
            >
              Test
            </button>
            <button type="button" class="plain" disabled={!isSaved} onClick={follow}>
              Follow
            </button>
            <button
              type="button"
              class="plain"
              disabled={!isStored || isOvertaken || isReader}
              onClick={() => setDropping(true)}
            >
              Drop
            </button>
            {isReader && <span class="faint">{onlyReads("Storing or dropping a rule")}</span>}
          </footer>
          {isDropping && !isOvertaken && (
            <footer>
              <button type="button" class="primary danger" onClick={() => order()}>
                Drop it, and stop its feeds
              </button>
              <button type="button" class="plain" onClick={() => setDropping(false)}>
                Keep it
              </button>
            </footer>
          )}
          {notice && (
            <p class="notice sentence" role="alert">
              {notice}
            </p>
          )}
          {isOvertaken && <Overtaken present={present} catchUp={catchUp} />}
        </form>
        {tried ? (
          <Matches key={tried.at} rule={tried.rule} />
        ) : (
          <Card name="Matches">
            <Empty>A condition is in SQL, on any programs' columns. “Test” shows who meets it now.</Empty>
          </Card>
        )}
      </div>
    </main>
  );
}

function Overtaken({ present, catchUp }: { present?: Rule; catchUp(): void }) {
  return (
    <p class="notice" role="status">
      Since you opened this rule, somebody else has{" "}
      {present ? (
        <>
          changed it to <code>{present.when}</code>
          {present.until && (
            <>
              , until <code>{present.until}</code>
            </>
          )}
        </>
      ) : (
        "dropped it"
      )}
      .{" "}
      <button type="button" class="link" onClick={catchUp}>
        Go on from there
      </button>
    </p>
  );
}

function Matches({ rule }: { rule: Conditions }) {
  const once = useOnce("matches", () => matchesOf(rule));
  const found = once.value;
  const aside = found && (
    <>
      {counted(found.total, "number")} in superstep <Superstep number={found.superstep} />
    </>
  );
  return (
    <Card name="Matches" aside={aside}>
      <Pending once={once} />
      {found?.complete === false && <p class="notice">A cap leaves it open whether others match.</p>}
      <div class="scroll">
        <table>
          <tbody>
            {found?.ids.map((id) => (
              <tr key={id}>
                <td>
                  <Subscriber id={id} />
                </td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      {found && found.total > found.ids.length && <p class="remark">Only the first {LISTED_MAX} are listed.</p>}
    </Card>
  );
}
