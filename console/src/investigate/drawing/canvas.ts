// Keeps a Cytoscape view in step with a scene, changing only what has changed, so that a live ring holds still.

import cytoscape, { type Core, type ElementDefinition } from "cytoscape";
import { count } from "../../format";
import { toneOf } from "../../parts";
import type { Writer } from "../../region";
import type { Id } from "../../shapes";
import { layOut, type Place } from "./layout";
import { callsOf, type Pair, type Person, type Scene } from "./scene";
import { stylesheet } from "./style";

const MARGIN = 20;
/** A small ring is not blown up to fill the frame. */
const FIT_ZOOM_MAX = 1.1;
/** Below this, numbers are too small to be drawn. */
const READABLE_ZOOM = 0.55;
const BOLD_PAIRS_MAX = 15;
const SETTLING_MS = 120;
/** A line that Cytoscape does not trim away. */
const BLANK = "\u200b";

export interface Listeners {
  select(id: Id): void;
  open(id: Id): void;
  /** What the pointer is on, and where in the frame. */
  hover(over: { subject: Person | Pair; at: Place } | null): void;
}

/** How a drawing was left. */
export interface Arrangement {
  zoom: number;
  pan: Place;
  isFitted: boolean;
  places: Map<Id, Place>;
}

export class Canvas {
  private readonly view: Core;
  private readonly resizing: ResizeObserver;
  private settling?: ReturnType<typeof setTimeout>;
  /** Until the view is moved, it follows the size of the window. */
  private isFitted = false;

  constructor(
    container: HTMLElement,
    listeners: Listeners,
    private earlier?: Arrangement,
  ) {
    const view = cytoscape({
      container,
      style: stylesheet(),
      minZoom: 0.04,
      maxZoom: 2.5,
      autounselectify: true,
      boxSelectionEnabled: false,
      // While it moves, the view is a picture of itself, so moving costs the same at any size.
      textureOnViewport: true,
    });
    view.on("tap", "node", ({ target }) => listeners.select(target.id()));
    view.on("dbltap", "node", ({ target }) => listeners.open(target.id()));
    view.on("mouseover", "*", ({ target, renderedPosition: at }) => listeners.hover({ subject: target.data(), at }));
    view.on("mouseout viewport drag", () => listeners.hover(null));
    view.on("viewport drag", () => void (this.isFitted = false));
    view.on("zoom", () => {
      clearTimeout(this.settling);
      this.settling = setTimeout(() => this.suitZoom(), SETTLING_MS);
    });
    this.view = view;
    // A notice changes the frame too, but between the halves of a double click nothing may move.
    let windowSize = [innerWidth, innerHeight].join();
    this.resizing = new ResizeObserver(() => {
      const earlierSize = windowSize;
      windowSize = [innerWidth, innerHeight].join();
      if (this.isFitted && windowSize !== earlierSize) this.fit();
      else view.resize();
    });
    this.resizing.observe(container);
  }

  show(scene: Scene, selected: Id, write: Writer) {
    const { view } = this;
    const staying = scene.people.filter(({ id }) => view.hasElementWithId(id));
    const isNew =
      staying.filter(({ isMember }) => isMember).length <= scene.people.filter((it) => it.isMember).length / 2;
    const kept = new Map(isNew ? [] : staying.map(({ id }) => [id, view.$id(id).position()]));
    for (const { id } of scene.people) {
      const place = this.earlier?.places.get(id);
      if (place && !kept.has(id)) kept.set(id, place);
    }
    const isResumed = this.earlier !== undefined && view.nodes().empty();
    const places = layOut(scene, kept, view.width(), view.height());
    const own = scene.pairs.filter(({ source, target }) => source === selected || target === selected);
    const pairs = [...new Set([...scene.backbone, ...own])];
    const previous = view.nodes(".selected").map((node) => node.id());
    view.batch(() => {
      if (isNew) view.elements().remove();
      this.replace([
        ...scene.people.map((person) => ({ data: nodeData(person, write), position: places.get(person.id) })),
        ...pairs.map((pair) => ({ data: edgeData(pair, selected, own.length) })),
      ]);
      const contacts = new Set(own.flatMap(({ source, target }) => [source, target]));
      view.nodes().forEach((node) => {
        node.toggleClass("selected", node.id() === selected).toggleClass("contact", contacts.has(node.id()));
      });
    });
    if (isResumed) view.viewport(this.earlier!);
    if (isResumed ? this.earlier!.isFitted : isNew) this.fit();
    else if (!previous.includes(selected)) this.reveal(selected);
    this.suitZoom();
  }

  fit() {
    const { view } = this;
    view.resize().fit(view.nodes(), MARGIN);
    if (view.zoom() > FIT_ZOOM_MAX) view.zoom(FIT_ZOOM_MAX).center();
    this.isFitted = true;
  }

  zoomBy(factor: number) {
    const { view } = this;
    view.zoom({ level: factor * view.zoom(), renderedPosition: { x: view.width() / 2, y: view.height() / 2 } });
  }

  /** Goes close enough to the selected subscriber that the numbers around it can be read. */
  goToSelected() {
    this.view.zoom(Math.max(this.view.zoom(), 0.85)).center(this.view.nodes(".selected"));
  }

  arrangement(): Arrangement {
    const { view } = this;
    const places = new Map(view.nodes().map((node) => [node.id(), { ...node.position() }] as const));
    return { zoom: view.zoom(), pan: { ...view.pan() }, isFitted: this.isFitted, places };
  }

  destroy() {
    clearTimeout(this.settling);
    this.resizing.disconnect();
    this.view.destroy();
  }

  private replace(wanted: ElementDefinition[]) {
    const { view } = this;
    const ids = new Set(wanted.map(({ data }) => data.id));
    view.remove(view.elements().filter((element) => !ids.has(element.id())));
    const [known, added] = [true, false].map((is) =>
      wanted.filter(({ data }) => view.hasElementWithId(data.id!) === is),
    );
    for (const { data } of known!) {
      const element = view.$id(data.id!);
      if (Object.entries(data).some(([name, value]) => element.data(name) !== value)) element.data(data);
    }
    view.add(added!);
  }

  private reveal(id: Id) {
    const [node, { x1, x2, y1, y2 }] = [this.view.$id(id), this.view.extent()];
    if (node.empty()) return;
    const { x, y } = node.position();
    if (x < x1 || x > x2 || y < y1 || y > y2) this.view.center(node);
  }

  private suitZoom() {
    const { view } = this;
    const boost = Math.max(1, 0.85 / view.zoom());
    view.batch(() => {
      view.nodes().toggleClass("far", view.zoom() < READABLE_ZOOM);
      view
        .elements(".selected, .contact, node[prominence > 1], edge[way]")
        .filter((element) => element.data("boost") !== boost)
        .data("boost", boost);
    });
  }
}

function nodeData({ id, score, scored = true, flagged, cleared = false, isMember, prominence }: Person, write: Writer) {
  // An element has one label. The empty lines put the score in the disc, and the number under it.
  const label = [BLANK, BLANK, flagged ? "⚑" : scored ? score : "?", BLANK, write(id)].join("\n");
  return {
    id,
    score,
    scored,
    flagged,
    cleared,
    isMember,
    prominence,
    label,
    tone: flagged ? "flagged" : toneOf(score),
  };
}

function edgeData(pair: Pair, selected: Id, ownPairs: number) {
  const width = Math.min(6, 0.9 + 0.45 * Math.log2(callsOf(pair)));
  const [made, received] = pair.source === selected ? [pair.forth, pair.back] : [pair.back, pair.forth];
  const way = received === 0 ? "out" : made === 0 ? "in" : "both";
  const isOwn = pair.source === selected || pair.target === selected;
  return {
    ...pair,
    id: pair.key,
    width,
    // Hundreds of bold lines would hide the ring.
    emphasis: isOwn ? width * Math.min(1, Math.sqrt(BOLD_PAIRS_MAX / ownPairs)) : undefined,
    way: isOwn ? way : undefined,
    label: isOwn ? [made, received].filter(Boolean).map(count).join(" / ") : undefined,
  };
}
