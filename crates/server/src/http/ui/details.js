// Shows the tooltips of a chart after a tap, and to the arrow keys.

/** `container` outlasts the chart in it, which each refresh replaces. */
export function enableDetails(container) {
  const output = document.getElementById("details");
  const listTooltips = () => [...container.querySelectorAll("rect > title")];
  let index = null;
  const showTooltip = (nextIndex) => {
    const tooltips = listTooltips();
    index = Math.min(Math.max(nextIndex, 0), tooltips.length - 1);
    output.textContent = tooltips[index]?.textContent ?? "";
  };
  const hideTooltip = () => ([index, output.textContent] = [null, ""]);
  container.addEventListener("click", ({ target }) => {
    const targetIndex = listTooltips().findIndex((tooltip) => tooltip.parentNode === target);
    if (targetIndex < 0) hideTooltip();
    else showTooltip(targetIndex);
  });
  container.addEventListener("keydown", ({ key }) => {
    if (key === "ArrowRight") showTooltip(index === null ? 0 : index + 1);
    if (key === "ArrowLeft") showTooltip(index === null ? Infinity : index - 1);
    if (key === "Escape") hideTooltip();
  });
  container.addEventListener("blur", hideTooltip);
}
