// A ring as evidence: the gateway's own answer for programs, or the same as a page that people can read and print.

import { render } from "preact";
import { useState } from "preact/hooks";
import { evidenceOf } from "../api";
import { download } from "../download";
import { count, counted, signed } from "../format";
import { useWriter, type Writer } from "../region";
import type { Community, Evidence, Id, Stamp } from "../shapes";
import { MarkStory } from "./mark-note";

const REPORT_STYLE = `
  body { max-width: 60em; margin: 2em auto; font: 14px/1.45 system-ui, sans-serif; color: #15222e }
  table { width: 100%; border-collapse: collapse }
  th, td { padding: 4px 12px 4px 0; border-bottom: 1px solid #dde4ea; text-align: left; vertical-align: top }
  tr { break-inside: avoid }
  td:first-child { white-space: nowrap }
  ul { margin: 0; padding-left: 1em }`;

const utc = (seconds: number) => `${new Date(1000 * seconds).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** Only a community on the ring list is called a ring, since that is an accusation. */
export const kindOf = ({ ring }: Community) => (ring ? "Ring" : "Community");

export function ExportEvidence({ member, report }: { member: Id; report(outcome: string): void }) {
  const write = useWriter();
  const [isBusy, setBusy] = useState(false);
  const save = async (format: "html" | "json") => {
    setBusy(true);
    try {
      const { text, evidence } = await evidenceOf(member);
      const name = `${kindOf(evidence).toLowerCase()}-${evidence.label}-superstep-${evidence.superstep}.${format}`;
      download(name, format === "json" ? text : reportOf(evidence, write));
      report("");
    } catch (error) {
      report(`No evidence was exported: ${(error as Error).message}`);
    }
    setBusy(false);
  };
  return (
    <span class="actions" role="group" aria-label="Export as evidence">
      {isBusy ? "Wait…" : "Export"}
      <button class="plain" disabled={isBusy} onClick={() => save("html")}>
        Report
      </button>
      <button class="plain" disabled={isBusy} onClick={() => save("json")}>
        JSON
      </button>
    </span>
  );
}

function reportOf(evidence: Evidence & Stamp, write: Writer): string {
  const body = document.createElement("body");
  render(<Report evidence={evidence} write={write} />, body);
  const head = `<meta charset="utf-8"><title>${kindOf(evidence)} ${evidence.label}</title><style>${REPORT_STYLE}</style>`;
  return `<!doctype html><html lang="en"><head>${head}</head>${body.outerHTML}</html>`;
}

function Report({ evidence, write }: { evidence: Evidence & Stamp; write: Writer }) {
  const { label, ring, members, edges, truncated } = evidence;
  const facts = {
    "Ring score": ring ? `${ring.score} of 1000` : "not on the ring list",
    Members: truncated ? `more than ${count(members.length)}; only those who score highest are listed` : members.length,
    Flagged: `${members.filter(({ flagged }) => flagged).length} of those listed`,
    "As of": `superstep ${evidence.superstep}, cutoff ${evidence.cutoff}, cluster ${evidence.cluster}`,
    "Scored by": evidence.model ? `${evidence.program}, with the model ${evidence.model}` : evidence.program,
    "Calls counted": evidence.window_s ? `those of the last ${counted(evidence.window_s / 3600, "hour")}` : "all",
    Exported: `${utc(evidence.exported_at)}${evidence.exported_by ? ` by ${evidence.exported_by}` : ""}`,
  };
  return (
    <>
      <h1>
        {kindOf(evidence)} {write(label)}
      </h1>
      <Table headings={[]} rows={Object.entries(facts)} />
      <h2>Members</h2>
      <Table
        headings={["Number", "Score", "Mark", "Reasons, with the points of each", "Who marked it, and why"]}
        rows={members.map(({ id, score, scored, flagged, cleared, mark, explanation }) => [
          write(id),
          scored === false ? "not scored" : score,
          flagged ? "flagged" : cleared ? "cleared" : "",
          <ul>
            {explanation?.reasons.map(({ text, points, contacts }) => (
              <li>
                <b>{signed(points)}</b> {text}
                <div>{contacts.map((id) => write(id).replaceAll(" ", "\u00a0")).join(", ")}</div>
              </li>
            )) ?? <li>Explaining this score would take too much of the graph.</li>}
          </ul>,
          mark && <MarkStory mark={mark} when={utc} />,
        ])}
      />
      <h2>Calls among the members</h2>
      <p>{evidence.time_note}</p>
      <Table
        headings={["Caller", "Callee", "Calls", "Latest call, from", "and before"]}
        rows={edges.map(({ src, dst, weight, time }) => [
          write(src),
          write(dst),
          weight,
          utc(time),
          utc(time + evidence.time_resolution_s),
        ])}
      />
    </>
  );
}

function Table({ headings, rows }: { headings: string[]; rows: preact.ComponentChild[][] }) {
  return (
    <table>
      <thead>
        <tr>
          {headings.map((heading) => (
            <th>{heading}</th>
          ))}
        </tr>
      </thead>
      <tbody>
        {rows.map((cells) => (
          <tr>
            {cells.map((cell) => (
              <td>{cell}</td>
            ))}
          </tr>
        ))}
      </tbody>
    </table>
  );
}
