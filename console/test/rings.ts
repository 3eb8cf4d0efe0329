// Rings to look at, as updates for `Cluster.apply`. Their numbers are British mobiles, with a few from abroad.

/** The same numbers from 0 to `bound` on every run. */
function dice(seed: number) {
  return (bound: number) => Math.floor(((seed = (seed * 48_271) % 2_147_483_647) / 2_147_483_647) * bound);
}

export const mobiles = (first: number, count: number) =>
  Array.from({ length: count }, (_, offset) => String(447_400_000_000 + first + offset));
export const national = (id?: string) => `0${id!.slice(2, 6)} ${id!.slice(6)}`;

export const clique = (ids: string[]) =>
  ids.flatMap((src, at) => ids.slice(at + 1).map((dst) => `insert,${src},${dst},4`));

export interface Ring {
  members: string[];
  updates: string[];
}

function withFlags(members: string[], calls: string[], every: number): Ring {
  const flags = members.filter((_, at) => at % every === 1).map((id) => `flag,${id},,`);
  return { members, updates: [...calls, ...flags] };
}

/** Each member calls a few others, and the first also calls twelve strangers, who belong to a circle of their own. */
export function smallRing(size = 16, seed = 7): Ring {
  const roll = dice(seed);
  const number = (at: number) => (at % 7 === 6 ? 34_612_000_000 + roll(999_999) : 447_400_000_000 + roll(999_999));
  const members = Array.from({ length: size }, (_, at) => String(number(at)));
  const calls = members.flatMap((src, at) =>
    [1, 2 + roll(size - 2), 2 + roll(size - 2), 2 + roll(size - 2)].map(
      (step) => `insert,${src},${members[(at + step) % size]},${2 + roll(5) ** 2}`,
    ),
  );
  const strangers = Array.from({ length: 12 }, () => String(447_911_000_000 + roll(999_999)));
  const theirs = strangers.flatMap((src, at) => strangers.slice(at + 1).map((dst) => `insert,${src},${dst},3`));
  const outward = strangers.slice(0, 6).map((dst) => `insert,${members[0]},${dst},1`);
  return withFlags(members, [...calls, ...theirs, ...outward], 6);
}

/** Five organisers, whom everyone else calls, and cells of twenty, each with a busy line to one of them. */
export function largeRing(size = 500): Ring {
  const roll = dice(11);
  const members = Array.from({ length: size }, (_, at) => String(447_510_000_000 + 1009 * at + roll(1000)));
  const calls = members.flatMap((src, at) => {
    const cell = Math.floor(at / 20);
    const fellows = [0, 1].map(() => `insert,${src},${members[20 * cell + roll(20)]},${10 + roll(20)}`);
    const organisers = [0, 1, 2, 3, 4].map(
      (other) => `insert,${src},${members[other]},${other === cell % 5 ? 30 + roll(30) : 9}`,
    );
    return [...fellows, ...organisers];
  });
  return withFlags(members, calls, 12);
}
