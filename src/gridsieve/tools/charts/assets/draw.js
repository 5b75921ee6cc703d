// What every page shares.
const $ = (selector, within = document) => within.querySelector(selector);

async function unpack(text) {
  const bytes = Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
  const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("deflate"));
  return new Response(stream).json();
}

// Draws a Vega-Lite spec in place of the element's last one, and gives Vega's view of it.
// `width` is for each panel that has none of its own.
async function draw(element, spec, { width, renderer = "canvas" } = {}) {
  element.view?.finalize();
  const view = { ...spec.config.view, ...(width && { continuousWidth: width }) };
  const sized = { ...spec, config: { ...spec.config, view } };
  element.view = (await vegaEmbed(element, sized, { actions: false, renderer })).view;
  return element.view;
}
