// A community, drawn. The layout is settled before it is shown, and members keep their places as it changes.

import { forceCollide, forceLink, forceManyBody, forceSimulation, forceX, forceY } from "d3-force";
import type { SimulationNodeDatum } from "d3-force";
import { useMemo, useRef } from "preact/hooks";
import { SCORE_HIGH, SCORE_RAISED, toneOf } from "../parts";
import { linkTo } from "../route";
import type { Community, Id } from "../shapes";

const RADIUS = 17;
const MARGIN = 2 * RADIUS;
/** Small communities are not blown up to fill the frame. */
const FRAME_MIN = { width: 620, height: 360 };
const TICKS = 250;

type Node = SimulationNodeDatum & { id: Id; x: number; y: number };
interface EdgePair {
  source: Id;
  target: Id;
  calls: number;
}

/** Both directions of a pair as one. */
function pairsOf({ edges }: Community): Map<string, EdgePair> {
  const pairs = new Map<string, EdgePair>();
  for (const { src, dst, weight } of edges) {
    const key = [src, dst].sort().join(" ");
    pairs.set(key, { source: src, target: dst, calls: weight + (pairs.get(key)?.calls ?? 0) });
  }
  return pairs;
}

function layOut(ids: Id[], pairs: EdgePair[], earlier: Map<Id, Node>): Map<Id, Node> {
  const nodes = ids.map((id) => ({ ...earlier.get(id), id }) as Node);
  const isFamiliar = ids.filter((id) => earlier.has(id)).length > ids.length / 2;
  const links = forceLink<Node, EdgePair>(pairs.map((pair) => ({ ...pair }))).id(({ id }) => id);
  forceSimulation(nodes)
    .alpha(isFamiliar ? 0.2 : 1)
    .force("pairs", links.distance(110))
    .force("apart", forceManyBody().strength(-700))
    .force("clear", forceCollide(1.6 * RADIUS))
    // Screens are wider than they are tall.
    .force("x", forceX().strength(0.02))
    .force("y", forceY().strength(0.25))
    .stop()
    .tick(TICKS);
  return new Map(nodes.map((node) => [node.id, node]));
}

/** How much of an axis the drawing needs. */
function span(nodes: Map<Id, Node>, axis: "x" | "y", least: number): [start: number, length: number] {
  const values = [...nodes.values()].map((node) => node[axis]);
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const length = Math.max(high - low + 2 * MARGIN, least);
  return [(low + high - length) / 2, length];
}

export function Graph({ community, selected }: { community: Community; selected: Id }) {
  const [ids, pairs] = [community.members.map(({ id }) => id).sort(), pairsOf(community)];
  const places = useRef(new Map<Id, Node>());
  const shape = [...ids, ...[...pairs.keys()].sort()].join();
  const nodes = useMemo(() => (places.current = layOut(ids, [...pairs.values()], places.current)), [shape]);
  const [left, width] = span(nodes, "x", FRAME_MIN.width);
  const [top, height] = span(nodes, "y", FRAME_MIN.height);
  const isSelected = ({ source, target }: EdgePair) => source === selected || target === selected;
  const selectedLast = [...pairs].sort(([, one], [, other]) => Number(isSelected(one)) - Number(isSelected(other)));
  return (
    <figure class="graph">
      <svg viewBox={`${left} ${top} ${width} ${height}`} role="group" aria-label="Calls among the members">
        {selectedLast.map(([key, pair]) => {
          const [from, to] = [nodes.get(pair.source)!, nodes.get(pair.target)!];
          return (
            <line
              key={key}
              class={isSelected(pair) ? "selected" : ""}
              x1={from.x}
              y1={from.y}
              x2={to.x}
              y2={to.y}
              stroke-width={Math.min(4, 0.6 + 0.45 * Math.log2(pair.calls))}
            >
              <title>{pair.calls} calls</title>
            </line>
          );
        })}
        {community.members.map(({ id, score, flagged }) => (
          <a key={id} href={linkTo(id)} aria-label={flagged ? `${id}, flagged` : id} aria-current={id === selected}>
            <g
              class={flagged ? "flagged" : toneOf(score)}
              transform={`translate(${nodes.get(id)!.x} ${nodes.get(id)!.y})`}
            >
              <title>{`${id}: score ${score}`}</title>
              {id === selected && <circle class="halo" r={RADIUS + 5} />}
              <circle r={RADIUS} />
              {flagged ? <path d="M-5 8V-8H7L4-4L7 0H-5" /> : <text>{score}</text>}
              <text class="digits" y={RADIUS + 12}>
                {id.length > 5 ? `…${id.slice(-4)}` : id}
              </text>
            </g>
          </a>
        ))}
      </svg>
      <figcaption>
        <span class="key flagged">flagged</span>
        <span class="key high">score {SCORE_HIGH} or more</span>
        <span class="key raised">{SCORE_RAISED} or more</span>
        <span class="key low">lower</span>
        <span class="faint">Thicker lines are more calls.</span>
      </figcaption>
    </figure>
  );
}
