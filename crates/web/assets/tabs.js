// The tabs of the main card.

import { language } from "./language.js";
import { byId } from "./view.js";

const tabs = [...document.querySelectorAll("[role=tab]")];
const panelOf = (tab) => byId(tab.getAttribute("aria-controls"));

/** Shows or hides a card below the tabs. If it goes with the focus in it, the tabs take that. */
export function showCard(card, isShown) {
  if (!isShown && card.contains(document.activeElement)) tabs.find((tab) => tab.tabIndex === 0).focus({ preventScroll: true });
  card.hidden = !isShown;
}

/** Shows the panel with this id. */
export function showPanel(id) {
  for (const tab of tabs) {
    const chosen = panelOf(tab).id === id;
    tab.ariaSelected = String(chosen);
    tab.tabIndex = chosen ? 0 : -1;
    panelOf(tab).hidden = !chosen;
  }
}

function select(tab) {
  showPanel(panelOf(tab).id);
  tab.focus();
}

tabs.forEach((tab) => {
  tab.onclick = () => select(tab);
  tab.onkeydown = ({ key }) => {
    const rightwards = language.direction === "rtl" ? -1 : 1;
    const step = { ArrowLeft: -rightwards, ArrowRight: rightwards }[key];
    const shown = tabs.filter(({ hidden }) => !hidden);
    if (step) select(shown.at((shown.indexOf(tab) + step) % shown.length));
  };
});
