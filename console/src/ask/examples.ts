// Questions to start from, and the tables that they can ask about.

import type { Id, Program } from "../shapes";
import { Signal } from "../signal";

/** The subscriber that was last on the screen, which the examples ask about. */
export const lastViewed = new Signal<Id>("447400123456");

export const examplesFor = (id: Id): Record<string, string> => ({
  "Who are the likeliest suspects?":
    "SELECT id, score, community FROM subscribers\nWHERE NOT flagged\nORDER BY score DESC LIMIT 100",
  "Who is within two hops of a number?": `SELECT id, hops, score, flagged FROM neighbours(${id}, hops => 2)\nORDER BY score DESC LIMIT 100`,
  "Who shares a handset with it?": `SELECT subscriber, value AS imei, time FROM links\nWHERE kind = 'imei' AND value IN\n  (SELECT value FROM links WHERE kind = 'imei' AND subscriber = ${id})`,
  "Who called this range?": `SELECT src, sum(weight) AS calls FROM edges\nWHERE starts_with(dst, '${id.slice(0, 6)}')\nGROUP BY src ORDER BY calls DESC LIMIT 100`,
  "Who called several flagged numbers?":
    "SELECT src, count(*) AS flagged_callees FROM edges\nWHERE dst IN (SELECT id FROM subscribers WHERE flagged)\nGROUP BY src HAVING flagged_callees >= 2\nORDER BY flagged_callees DESC LIMIT 100",
  "Who surely called most new numbers in two days?":
    "SELECT src, count(*) AS new_callees FROM edges\nWHERE first_time_min >= stream_time() - 2 * 86400\nGROUP BY src ORDER BY new_callees DESC LIMIT 100",
  "Which ranges are called most?":
    "SELECT substr(dst, 1, 4) AS prefix, sum(weight) AS calls FROM edges\nGROUP BY prefix ORDER BY calls DESC LIMIT 100",
  "Who was marked lately, and why?": "SELECT * FROM marks\nORDER BY set_at DESC LIMIT 100",
  "How are the scores spread?":
    "SELECT score / 100 * 100 AS band, count(*) AS numbers FROM subscribers\nWHERE NOT flagged GROUP BY band",
});

export const tablesOf = (programs: Program[]): Record<string, string> => ({
  subscribers: [...new Set(["id", ...programs.flatMap(({ columns }) => columns)])].join(", "),
  edges:
    "src, dst, weight, time, first_time. The times are rounded, so compare their bounds, such as time_min and time_max",
  calls: "src, dst, time, duration, kind, answered. Only the last hour's",
  links: "subscriber, kind ('imei' or 'cell'), value, time, time_min, time_max",
  "marks, flags": "id, state ('flagged' or 'cleared'), set_by, set_at, reason",
  "neighbours(id), path(a, b)": "hops, and the columns of subscribers",
});
