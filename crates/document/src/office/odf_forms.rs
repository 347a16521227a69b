//! What the fields of an OpenDocument form show. They are listed apart from their places.

use std::collections::HashMap;

use super::xml::Element;

/// Adds, by id, each field in `element` that is of a known kind.
pub fn learn(element: &Element, fields: &mut HashMap<String, String>) {
    for child in element.children() {
        if element.name == "form" {
            fields.extend(child.get("id").map(String::from).zip(shown(child)));
        }
        learn(child, fields);
    }
}

/// What was filled in, or else what the form's author set.
fn current<'a>(field: &'a Element, name: &str) -> &'a str {
    field.get(&format!("current-{name}")).or(field.get(name)).unwrap_or_default()
}

/// The author made a choice, and the file does not say whether it was kept or taken back.
fn is_in_doubt(field: &Element) -> bool {
    let all = || [field].into_iter().chain(field.all("option"));
    all().any(|it| it.get("state") == Some("checked") || it.get("selected") == Some("true"))
        && all().all(|it| it.get("current-state").or(it.get("current-selected")).is_none())
}

fn shown(field: &Element) -> Option<String> {
    let label = field.get("label").unwrap_or_default();
    if is_in_doubt(field) {
        return None;
    }
    let is_chosen = |it: &Element| it.get("current-selected") == Some("true");
    Some(match &*field.name {
        // With several fonts.
        "textarea" if field.at("p").is_some() && current(field, "value").is_empty() => return None,
        "text" | "textarea" | "formatted-text" | "number" | "date" | "time" | "combobox"
        | "file" => current(field, "value").into(),
        "checkbox" => match field.get("current-state") {
            Some("checked") => format!("☒ {label}"),
            Some("unknown") => format!("▣ {label}"),
            _ => format!("☐ {label}"),
        },
        "radio" => format!("{} {label}", if is_chosen(field) { "☒" } else { "☐" }),
        "listbox" if field.at("option").is_some() => {
            let chosen = field.all("option").filter(|it| is_chosen(it));
            Vec::from_iter(chosen.map(|it| it.get("label").map_or(it.text(), String::from)))
                .join(", ")
        }
        "fixed-text" | "button" | "frame" => label.into(),
        _ => return None,
    })
}
