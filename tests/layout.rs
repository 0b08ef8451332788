//! The folders of each crate in `crates/` depend one way only, so that each can be read without those above it.
//!
//! One folder uses another if it names anything there: by `crate::`, by `super::`, or by a name that the crate's root
//! has imported. The files beside the root put the folders together, and are in none.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// The names in a path such as `view::store::read`.
type Names = Vec<String>;

/// For each folder, those that it uses, each with one example.
type Uses = BTreeMap<String, BTreeMap<String, String>>;

/// The paths that `tokens` begin with, each after `prefix`, and the name that each would import.
fn expand(tokens: &[TokenTree], mut prefix: Names) -> Vec<(Names, String)> {
    use TokenTree::{Group, Ident, Punct};
    match tokens {
        [Group(list), ..] => (Vec::from_iter(list.stream()).split(|token| token.to_string() == ","))
            .flat_map(|item| expand(item, prefix.clone()))
            .collect(),
        [first, rest @ ..] => {
            let name = first.to_string();
            match &*name {
                "crate" => prefix.clear(),
                "super" => _ = prefix.pop(),
                "self" => {}
                _ => prefix.push(name),
            }
            match rest {
                [Punct(a), Punct(b), rest @ ..] if [a.as_char(), b.as_char()] == [':'; 2] => {
                    expand(rest, prefix)
                }
                [Ident(word), Ident(alias), ..] if word == "as" => vec![(prefix, alias.to_string())],
                _ => Vec::from_iter(prefix.last().cloned().map(|name| (prefix, name))),
            }
        }
        [] => Vec::new(),
    }
}

/// Every path into its own crate that the `code` of `module` names.
fn paths_in(code: TokenStream, module: &[String]) -> Vec<Names> {
    let (tokens, mut paths) = (Vec::from_iter(code), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        match (&tokens[..index], token) {
            ([.., TokenTree::Ident(word), name], TokenTree::Group(body))
                if word == "mod" && body.delimiter() == Delimiter::Brace =>
            {
                paths.extend(paths_in(body.stream(), &[module, &[name.to_string()]].concat()));
            }
            (_, TokenTree::Group(group)) => paths.extend(paths_in(group.stream(), module)),
            (_, TokenTree::Ident(word)) if word == "crate" || word == "super" => {
                paths.extend(expand(&tokens[index..], module.into()).into_iter().map(|(path, _)| path));
            }
            _ => {}
        }
    }
    paths
}

/// What the folders use, given the code of each file by its path below `src`.
fn uses(files: &BTreeMap<PathBuf, String>) -> Uses {
    let parse = |code: &str| code.parse::<TokenStream>().unwrap();
    let root = files.get(Path::new("lib.rs")).or(files.get(Path::new("main.rs"))).unwrap();
    let root = Vec::from_iter(parse(root));
    let imports = (0..root.len()).filter(|index| root[*index].to_string() == "use");
    let imports = Vec::from_iter(imports.flat_map(|index| expand(&root[index + 1..], Names::new())));
    let is_folder = |name: &String| files.keys().any(|file| file.starts_with(name));
    for (path, name) in &imports {
        assert!(name != "*" || !is_folder(&path[0]), "name what the root takes from {}", path[0]);
    }
    let mut uses = Uses::new();
    for (file, code) in files {
        let mut module =
            Names::from_iter(file.with_extension("").iter().map(|name| name.display().to_string()));
        module.retain(|name| name != "mod");
        for path in paths_in(parse(code), &module) {
            let used =
                &imports.iter().find(|(_, name)| *name == path[0]).map_or(&path, |(origin, _)| origin)[0];
            if *used != module[0] && is_folder(used) && is_folder(&module[0]) {
                let example = format!("{} uses {} of {used}/", file.display(), path.join("::"));
                uses.entry(module[0].clone()).or_default().insert(used.clone(), example);
            }
        }
    }
    uses
}

/// The steps of a cycle that can be reached from the last folder of `trail`, if there is one.
fn cycle_from<'a>(uses: &'a Uses, trail: &[&'a String]) -> Option<Vec<String>> {
    let (last, before) = trail.split_last()?;
    match before.iter().position(|folder| folder == last) {
        Some(start) => Some(trail[start..].windows(2).map(|step| uses[step[0]][step[1]].clone()).collect()),
        None => uses.get(*last)?.keys().find_map(|next| cycle_from(uses, &[trail, &[next]].concat())),
    }
}

fn cycle(files: &BTreeMap<PathBuf, String>) -> Option<Vec<String>> {
    let uses = uses(files);
    uses.keys().find_map(|folder| cycle_from(&uses, &[folder]))
}

pub fn children(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path())
}

pub fn sources(path: PathBuf) -> Vec<PathBuf> {
    match path.is_dir() {
        true => children(&path).flat_map(sources).collect(),
        false => Vec::from_iter(path.extension().is_some_and(|ending| ending == "rs").then_some(path)),
    }
}

#[test]
fn no_import_cycle_joins_the_folders_of_a_crate() {
    let mut report = String::new();
    let crates = children(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap());
    for src in crates.filter(|path| path.is_dir()).map(|dir| dir.join("src")) {
        let read =
            |file: PathBuf| (file.strip_prefix(&src).unwrap().into(), fs::read_to_string(&file).unwrap());
        if let Some(steps) = cycle(&sources(src.clone()).into_iter().map(read).collect()) {
            report += &format!("\n{}:\n  {}", src.display(), steps.join("\n  "));
        }
    }
    assert!(report.is_empty(), "move something, so that these folders depend one way only:{report}");
}

#[test]
fn a_cycle_of_three_is_found_however_its_last_step_is_spelt() {
    let steps = |code: &str| {
        let files = [
            ("lib.rs", "pub use a::{inner::{Thing as Renamed}, Plain};"),
            ("a/mod.rs", "use crate::b::Thing;"),
            ("b/mod.rs", "use super::c;"),
            ("c/last.rs", code),
        ];
        cycle(&files.map(|(file, code)| (file.into(), code.into())).into()).map(|steps| steps.len())
    };
    for code in [
        "use crate::a::Thing;",
        "use crate::{c::{self, x}, a::{self}};",
        "use super::super::a::*;",
        "use crate::{Error, Renamed};",
        "fn f() { m!(crate::Plain::new()) }",
    ] {
        assert_eq!(steps(code), Some(3), "{code}");
    }
    for code in
        ["/// [`crate::a`]\npub(crate) fn a() {}", "use super::a;", "mod tests { use super::super::a; }"]
    {
        assert_eq!(steps(code), None, "{code}");
    }
}
