// An ESLint rule: a script's visible text comes from the catalogue, and each message gets the arguments that it names.

import { readFileSync } from "node:fs";

const CATALOGUE = "crates/web/assets/languages/en.ftl";
/** A capitalised word, or three small ones. */
const PROSE = /^\W*[A-Z][a-z]+(?![\w-])|\b[a-z]{2,} [a-z]{2,} [a-z]{2,}\b/;
const NOT_PROSE = /^(Enter|Escape|Outage|Error|Bearer |in the bucket|lanternshelf open .*)$/;
/** Functions that show text, and the first of their arguments that is shown. */
const SHOWING = { announce: 0, append: 1, aside: 0, ask: 0, button: 0, fill: 1, foreign: 0, joined: 0, make: 2, quiet: 0, relabel: 1, setText: 1 };
const SHOWN_PROPERTIES = ["ariaLabel", "placeholder", "textContent", "title", "yes", "no"];
/** A text may lie inside these on its way. */
const PASSING = ["ArrayExpression", "ConditionalExpression", "LogicalExpression", "TemplateLiteral"];

const messages = new Map([...readFileSync(CATALOGUE, "utf8").matchAll(/^([\w-]+) =(.*(?:\n .*)*)/gm)].map(([, id, text]) => [id, text]));
const listed = (names) => [...new Set(names)].sort().join(", ");

function outermost(node) {
  return PASSING.includes(node.parent.type) ? outermost(node.parent) : node;
}

function isShown(node) {
  const { callee, arguments: given, key, left } = node.parent;
  // The second argument of `foreign` is a class.
  if (callee) return callee.name === "foreign" ? given[0] === node : given.indexOf(node) >= SHOWING[callee.name];
  return SHOWN_PROPERTIES.includes((key ?? left?.property)?.name) && node.parent.type !== "BinaryExpression";
}

export default {
  create(context) {
    function checkText(node, text) {
      const whole = outermost(node);
      const isUnseen = node.parent.key === node || whole.parent.key?.name === "className" || whole.parent.callee?.name === "Unstreamable";
      if (typeof text !== "string" || isUnseen || NOT_PROSE.test(text)) return;
      if (PROSE.test(text) || (/\p{L}/u.test(text) && isShown(whole))) context.report({ node, message: `Put this text into ${CATALOGUE}.` });
    }

    function checkArguments(node) {
      const [id, args = { properties: [] }] = node.arguments;
      if (!["t", "Failure"].includes(node.callee.name) || !messages.has(id?.value)) return;
      const named = listed([...messages.get(id.value).matchAll(/\$(\w+)/g)].map((match) => match[1]));
      if (listed(args.properties?.map(({ key }) => key?.name) ?? []) !== named) context.report({ node, message: `This message takes { ${named} }.` });
    }

    return {
      Literal: (node) => checkText(node, node.value),
      TemplateElement: (node) => checkText(node, node.value.cooked),
      CallExpression: checkArguments,
      NewExpression: checkArguments,
    };
  },
};
