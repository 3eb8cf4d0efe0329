// Figures, as people like to read them.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (value: number) => whole.format(value);
export const counted = (value: number, thing: string) => `${count(value)} ${thing}${value === 1 ? "" : "s"}`;
export const signed = (points: number) => (points > 0 ? `+${points}` : String(points || ""));
export const compact = (value: number) => brief.format(value);
export const percent = (share: number) => `${(100 * share).toFixed(1)}%`;
export const clock = (ms: number) => new Date(ms).toLocaleTimeString("en-GB");

/** A time, with its date unless that is today. */
export function moment(ms: number): string {
  const date = new Date(ms);
  if (date.toDateString() === new Date().toDateString()) return clock(ms);
  return `${date.toLocaleDateString("en-GB", { dateStyle: "medium" })} ${clock(ms)}`;
}

const dated = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });
const daily = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });

/** Unix seconds as a day and a minute. */
export const dayAndMinute = (seconds: number) => dated.format(1000 * seconds);
/** The days into which some seconds fall. */
export function days(from: number, seconds: number): string {
  return daily.formatRange(1000 * from, 1000 * (from + Math.max(0, seconds - 1)));
}
export const minutesAndSeconds = (seconds: number) =>
  `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;

export function duration(ms: number): string {
  return ms < 1000 ? `${Number(ms.toFixed(ms < 10 ? 1 : 0))} ms` : `${(ms / 1000).toFixed(1)} s`;
}

export function bytes(size: number): string {
  return size < 2 ** 30 ? `${count(size / 2 ** 20)} MiB` : `${(size / 2 ** 30).toFixed(1)} GiB`;
}
