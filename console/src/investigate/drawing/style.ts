// How Cytoscape paints a scene. Sizes are in the layout's units, which are pixels at a zoom of 1.

import type { EdgeSingular, NodeSingular, StylesheetJson } from "cytoscape";

const DIAMETER = 38;
const TONES = ["low", "raised", "high", "flagged"];

/** `boost` enlarges what is selected, so that it can be read however far out the view is. */
const boosted = (size: number) => (element: NodeSingular | EdgeSingular) => size * (element.data("boost") ?? 1);

/** From afar no text is drawn, so the discs can take its room. */
const far = (node: NodeSingular) => 1.5 * DIAMETER * node.data("prominence");

export function stylesheet(): StylesheetJson {
  const page = getComputedStyle(document.documentElement);
  const colour = (name: string) => page.getPropertyValue(`--${name}`);
  const text = { color: colour("ink"), "font-family": "Inter, system-ui, sans-serif" };
  const ink = (name: string) => ({
    "line-color": colour(name),
    "source-arrow-color": colour(name),
    "target-arrow-color": colour(name),
  });
  return [
    {
      selector: "node",
      style: {
        ...text,
        width: DIAMETER,
        height: DIAMETER,
        label: "data(label)",
        "font-size": 12,
        "min-zoomed-font-size": 7,
        "text-wrap": "wrap",
        "text-valign": "center",
        "line-height": 1.3,
        "border-width": 3,
        "overlay-opacity": 0,
        "z-index-compare": "manual",
        "z-index": 3,
      },
    },
    ...TONES.map((tone) => ({
      selector: `node[tone = "${tone}"]`,
      style: { "border-color": colour(tone), "background-color": colour(tone === "flagged" ? tone : `${tone}-pale`) },
    })),
    { selector: "node[?flagged]", style: { "text-outline-color": "white", "text-outline-width": 2 } },
    { selector: "node[!isMember]", style: { shape: "round-rectangle", "border-style": "dashed", "border-width": 2 } },
    { selector: "node.far", style: { width: far, height: far, "border-width": 8, "z-index": 1 } },
    {
      selector: "node.contact.far",
      style: { "outline-width": boosted(2), "outline-color": colour("ink"), "z-index": 3 },
    },
    {
      selector: "node.far[prominence > 1]",
      style: {
        "font-size": boosted(12),
        "text-outline-color": "white",
        "text-outline-width": boosted(2),
        "z-index": 4,
      },
    },
    {
      selector: "node.selected",
      style: {
        width: boosted(DIAMETER),
        height: boosted(DIAMETER),
        "font-size": boosted(12),
        "font-weight": 700,
        "border-width": boosted(3),
        "outline-width": boosted(4),
        "outline-offset": boosted(2),
        "outline-color": colour("accent"),
        "text-outline-color": "white",
        "text-outline-width": boosted(2),
        "z-index": 5,
      },
    },
    {
      selector: "edge",
      style: {
        ...ink("line"),
        "curve-style": "straight",
        width: "data(width)",
        "arrow-scale": 1.1,
        "z-index-compare": "manual",
        "overlay-opacity": 0,
      },
    },
    { selector: "edge[forth > 0]", style: { "target-arrow-shape": "triangle" } },
    { selector: "edge[back > 0]", style: { "source-arrow-shape": "triangle" } },
    {
      selector: "edge[way]",
      style: {
        ...text,
        width: (edge: EdgeSingular) => Math.max(edge.data("width"), boosted(edge.data("emphasis"))(edge)),
        label: "data(label)",
        "font-size": 12,
        "min-zoomed-font-size": 7,
        "text-background-color": "white",
        "text-background-opacity": 1,
        "text-background-padding": "2px",
        "text-background-shape": "roundrectangle",
        "arrow-scale": 1.2,
        "z-index": 2,
      },
    },
    { selector: 'edge[way = "out"]', style: ink("accent") },
    { selector: 'edge[way = "in"]', style: ink("risk") },
    { selector: 'edge[way = "both"]', style: ink("both") },
  ];
}
