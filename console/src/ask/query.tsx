// A question in SQL. It is in the address, so it can be bookmarked or sent to a colleague.

import { useLayoutEffect, useRef } from "preact/hooks";
import { query } from "../api";
import { useOnce } from "../live";
import { Card, Empty, Pending } from "../parts";
import { go, linkToQuery } from "../route";
import type { Program, Rows } from "../shapes";
import { useSignal } from "../signal";
import { useTitle } from "../title";
import { Answer } from "./answer";
import { examplesFor, lastViewed, tablesOf } from "./examples";

/** Back from a subscriber finds the rows that led there, without another scan, and whatever was typed since. */
let latest: { visit: number; answer: Rows } | undefined;
let draft = { sql: "", text: "" };

/** An answer belongs to its entry in the browser's history, so a link to the same question asks it again. */
async function answerTo(sql: string): Promise<Rows> {
  if (latest && latest.visit === history.state) return latest.answer;
  const visit = Math.random();
  history.replaceState(visit, "");
  const answer = await query(sql);
  latest = { visit, answer };
  return answer;
}

export function QueryPage({ sql, programs }: { sql: string; programs: Program[] }) {
  useTitle("Query");
  const once = useOnce(sql, async () => (sql ? answerTo(sql) : null));
  const examples = examplesFor(useSignal(lastViewed));
  const box = useRef<HTMLTextAreaElement>(null);
  const write = (text: string) => {
    draft = { sql, text };
    box.current!.value = text;
    box.current!.focus();
  };
  useLayoutEffect(() => write(draft.sql === sql ? draft.text : sql), [sql]);
  const run = (text: string) => {
    latest = undefined;
    write(text);
    if (text === sql) once.again();
    else go(linkToQuery(text));
  };
  const submit = (event: Event) => {
    event.preventDefault();
    run(box.current!.value.trim());
  };
  return (
    <main class="sided">
      <div class="column">
        <Card name="Questions">
          <div class="choices">
            {Object.entries(examples).map(([question, text]) => (
              <button aria-current={text === sql} onClick={() => run(text)}>
                {question}
              </button>
            ))}
          </div>
        </Card>
        <Card name="Tables">
          <dl class="scroll tables">
            {Object.entries(tablesOf(programs)).map(([table, columns]) => (
              <>
                <dt>
                  <code>{table}</code>
                </dt>
                <dd class="faint">{columns}</dd>
              </>
            ))}
          </dl>
        </Card>
      </div>
      <div class="column">
        <form class="card editor" onSubmit={submit}>
          <textarea
            ref={box}
            aria-label="SQL"
            placeholder="SELECT id, score FROM subscribers ORDER BY score DESC LIMIT 20"
            rows={5}
            spellcheck={false}
            onInput={({ currentTarget }) => (draft = { sql, text: currentTarget.value })}
            onKeyDown={(event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && submit(event)}
          />
          <footer>
            <button class="primary">Run</button>
            <span class="faint">or Ctrl+Enter. Write numbers with their country's code, as in 447400123456.</span>
          </footer>
        </form>
        {once.value ? (
          <Answer key={`${once.value.superstep} ${sql}`} sql={sql} answer={once.value} />
        ) : (
          <Card name="Answer">
            {sql ? (
              <Pending once={once} />
            ) : (
              <Empty>Write a query, or choose a question. The audit log keeps each one.</Empty>
            )}
          </Card>
        )}
      </div>
    </main>
  );
}
