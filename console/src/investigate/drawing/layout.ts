// Where everyone goes. The layout is settled before it is shown, and nobody who has a place is moved again.

import { forceCollide, forceLink, forceManyBody, forceSimulation, forceX, forceY } from "d3-force";
import type { SimulationNodeDatum } from "d3-force";
import type { Id } from "../../shapes";
import { degreesIn, type Pair, type Person, type Scene } from "./scene";

/** Half the room that a subscriber needs, with the number written under it. */
const CLEARANCE = 52;
/** So few can all be read in the frame at once. */
const READABLE_PEOPLE_MAX = 30;
/** With this many square pixels each, they can be spread out too. With fewer they are packed, so as to stay readable. */
const ROOMY_AREA = 9000;
const TICKS = 120;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

export interface Place {
  x: number;
  y: number;
}

type Node = SimulationNodeDatum & Pick<Person, "id" | "prominence" | "isMember">;

/** Places those who are not in `kept`, for a frame of this size. */
export function layOut(
  { people, backbone }: Scene,
  kept: Map<Id, Place>,
  width: number,
  height: number,
): Map<Id, Place> {
  if (people.every(({ id }) => kept.has(id))) return kept;
  const isFew = people.length <= READABLE_PEOPLE_MAX;
  const isRoomy = isFew && people.length * ROOMY_AREA <= width * height;
  const isPacked = isFew && !isRoomy;
  // Discs that touch resist being flattened, so they are pressed harder.
  const aspect = ((isPacked ? 1.5 : 1) * width) / Math.max(1, height);
  const starts = startsOutside(backbone, kept);
  const nodes: Node[] = people.map(({ id, prominence, isMember }) => ({
    id,
    prominence,
    isMember,
    ...starts.get(id),
    fx: kept.get(id)?.x,
    fy: kept.get(id)?.y,
  }));
  const links = forceLink<Node, Pair>(backbone.map((pair) => ({ ...pair }))).id(({ id }) => id);
  // A line to someone whom everybody calls says little about where one belongs, so it pulls little.
  const degrees = degreesIn(backbone);
  const pulls = backbone.map(({ source, target }) => 2 / (degrees.get(source)! + degrees.get(target)!));
  // Newcomers only need not overlap. Pushed as hard as members are, a hundred of them would dwarf the ring.
  const { gravity, push } =
    kept.size === 0 ? { gravity: isPacked ? 0.3 : 0.06, push: -500 } : { gravity: 0.01, push: -80 };
  forceSimulation(nodes)
    .alphaDecay(1 - 0.005 ** (1 / TICKS))
    .force(
      "pairs",
      links.distance(CLEARANCE * (isRoomy ? 3.8 : 2.5)).strength((_, at) => pulls[at]!),
    )
    .force("apart", forceManyBody().strength(push).theta(1.2))
    .force(
      "clear",
      forceCollide<Node>(({ prominence }) => CLEARANCE * prominence),
    )
    .force("x", forceX().strength(gravity / aspect ** 1.3))
    .force("y", forceY().strength(gravity * aspect ** 1.3))
    .force("outside", keepOutside(nodes))
    .stop()
    .tick(TICKS);
  return new Map(nodes.map(({ id, x, y }) => [id, { x: x!, y: y! }]));
}

/** Newcomers start beyond the rim, on their contact's side, since those who stay put would never let them out. */
function startsOutside(pairs: Pair[], kept: Map<Id, Place>): Map<Id, Place> {
  const rim = Math.max(0, ...[...kept.values()].map(({ x, y }) => Math.hypot(x, y))) + 4 * CLEARANCE;
  const starts = new Map<Id, Place>();
  for (const { source, target } of pairs) {
    const [anchor, newcomer] = kept.has(source) ? [kept.get(source), target] : [kept.get(target), source];
    if (!anchor || kept.has(newcomer)) continue;
    const side = Math.atan2(anchor.y, anchor.x);
    const [turn, reach] = [starts.size * GOLDEN_ANGLE, CLEARANCE * Math.sqrt(starts.size)];
    starts.set(newcomer, {
      x: rim * Math.cos(side) + reach * Math.cos(turn),
      y: rim * Math.sin(side) + reach * Math.sin(turn),
    });
  }
  return starts;
}

/** A force that keeps contacts who are no members out of the oval around those who are, where there is no room. */
function keepOutside(nodes: Node[]) {
  const placed = nodes.filter(({ isMember, fx }) => isMember && fx !== undefined);
  const reach = (axis: "fx" | "fy") => Math.max(0, ...placed.map((node) => Math.abs(node[axis]!))) + 2 * CLEARANCE;
  const [halfWidth, halfHeight] = [reach("fx"), reach("fy")];
  const strangers = nodes.filter(({ isMember }) => !isMember);
  return () => {
    for (const node of strangers) {
      const [x, y] = [node.x! + node.vx!, node.y! + node.vy!];
      const shortfall = Math.max(0, 1 / Math.max(0.1, Math.hypot(x / halfWidth, y / halfHeight)) - 1);
      node.vx! += x * shortfall;
      node.vy! += y * shortfall;
    }
  };
}
