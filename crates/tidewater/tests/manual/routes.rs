//! Every route of the HTTP API and the objects that it takes and gives, from a gateway's `/openapi.json`.

use itertools::Itertools;
use serde_json::Value;
use tidewater_harness::Cluster;

use crate::{BINARY, assert_current, fetch, sentence, table};

const INTRODUCTION: &str = "# HTTP routes

This page lists every route that a gateway serves, and then [the objects](#objects) that they take and give. A gateway serves the same as `/openapi.json`.
[The rules of the HTTP API](api.md) explain retries, ordering and limits. Any route may answer with [a refusal](#problem).";

/// The members of an object, or nothing.
fn members(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

/// Descriptions are comments of Rust, whose links lead nowhere here.
fn text(value: &Value) -> String {
    let links = regex::Regex::new(r"\[(`[^`]+`)\](\([^)]*\))?").unwrap();
    sentence(links.replace_all(value.as_str().unwrap_or_default(), "$1"))
}

/// A schema's type, with links to the objects that it names.
fn kind(schema: &Value) -> String {
    if let Some((_, name)) = schema["$ref"].as_str().and_then(|path| path.rsplit_once('/')) {
        return format!("[{name}](#{})", name.to_lowercase());
    }
    let described = [
        items(&schema["enum"]).map(|choice| format!("`{choice}`")).join(" or "),
        items(&schema["oneOf"]).map(kind).join(" or "),
        items(&schema["allOf"]).map(kind).join(" with "),
        schema.get("items").map(|item| format!("list of {}", kind(item))).unwrap_or_default(),
        members(&schema["properties"]).map(|(name, field)| format!("`{name}` ({})", kind(field))).join(", "),
        items(&schema["type"]).chain([&schema["type"]]).filter_map(Value::as_str).join(" or "),
    ];
    described.into_iter().find(|it| !it.is_empty()).unwrap_or_else(|| "any".into())
}

fn contents(body: &Value) -> String {
    members(&body["content"]).map(|(media, it)| format!("{} as `{media}`", kind(&it["schema"]))).join(", or ")
}

fn describe_route((title, operation): &(String, &Value)) -> Vec<String> {
    let parameters = items(&operation["parameters"]).map(|it| {
        let (name, place) = (it["name"].as_str().unwrap(), it["in"].as_str().unwrap());
        [format!("`{name}`"), place.into(), kind(&it["schema"]), text(&it["description"])]
    });
    let answers = members(&operation["responses"]).filter(|(status, _)| *status != "default");
    let answers = answers.map(|(status, it)| [status.clone(), contents(it), text(&it["description"])]);
    vec![
        format!("### `{title}`"),
        format!("{} {}", text(&operation["summary"]), text(&operation["description"])).trim().into(),
        table(["Parameter", "In", "Type", "Meaning"], parameters),
        operation.get("requestBody").map(|body| format!("The body is {}.", contents(body))).unwrap_or_default(),
        table(["Status", "Body", "Meaning"], answers),
    ]
}

fn describe_object((name, schema): (&String, &Value)) -> [String; 4] {
    let parts = Vec::from_iter(items(&schema["allOf"]).chain([schema]));
    let fields = parts.iter().flat_map(|part| members(&part["properties"])).map(|(name, field)| {
        let description = items(&field["oneOf"]).chain([field]).map(|it| text(&it["description"])).join(" ");
        [format!("`{name}`"), kind(field), description]
    });
    let fields = table(["Field", "Type", "Meaning"], fields);
    let included = items(&schema["allOf"]).filter(|part| part.get("$ref").is_some()).map(kind).join(" and ");
    let shape = match (fields.is_empty(), included.is_empty()) {
        (true, _) => format!("Type: {}.", kind(schema)),
        (false, false) => format!("It also has the fields of {included}."),
        (false, true) => String::new(),
    };
    [format!("### {name}"), text(&schema["description"]), shape, fields]
}

#[test]
fn the_page_of_routes_is_current() {
    let cluster = Cluster::start(BINARY, &["--workers=1"]);
    let document: Value = fetch(&format!("{}/openapi.json", cluster.gateways()[0])).unwrap().parse().unwrap();
    let routes = members(&document["paths"]).flat_map(|(path, methods)| {
        members(methods).map(move |(method, operation)| (format!("{} {path}", method.to_uppercase()), operation))
    });
    let by_tag = routes.into_group_map_by(|(_, operation)| operation["tags"][0].as_str().unwrap());
    let mut blocks = vec![INTRODUCTION.to_owned()];
    blocks.push(
        by_tag.keys().sorted().map(|tag| format!("- [{tag}](#{})", tag.to_lowercase().replace(' ', "-"))).join("\n"),
    );
    for (tag, routes) in by_tag.iter().sorted_by_key(|(tag, _)| *tag) {
        blocks.push(format!("## {tag}"));
        blocks.extend(routes.iter().sorted_by_key(|(title, _)| title.split(' ').nth(1)).flat_map(describe_route));
    }
    blocks.push("## Objects".into());
    blocks.extend(members(&document["components"]["schemas"]).flat_map(describe_object));
    assert_current("http.md", &blocks);
}
