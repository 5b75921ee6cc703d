for (const figure of document.querySelectorAll("figure")) {
  await draw(figure, await unpack(figure.dataset.spec), { renderer: "svg" });
}
