//! The list of commands in `allmend --help`, grouped by who uses them.

use clap::Command;

const GROUPS: [(&str, &[&str]); 4] = [
    ("To try it", &["up", "check-node"]),
    (
        "To run a volume",
        &["check-disk", "mkfs", "mount", "status", "top", "quota", "trash", "scrub", "grow", "features"],
    ),
    ("When something is wrong", &["check-config", "fence", "fsck", "inspect"]),
    ("To test and package it", &["disk", "bench", "measure", "torture", "manual"]),
];

pub fn grouped(command: Command) -> Command {
    let heading = command.get_styles().get_header();
    let mut list = String::new();
    for (title, names) in GROUPS {
        list += &format!("{heading}{title}:{heading:#}\n");
        for member in names.iter().filter_map(|name| command.find_subcommand(name)) {
            list += &format!("  {:14}{}\n", member.get_name(), member.get_about().unwrap_or_default());
        }
        list += "\n";
    }
    let options = format!("{heading}Options:{heading:#}\n{{options}}");
    command
        .help_template(format!("{{about}}\n\n{{usage-heading}} {{usage}}\n\n{list}{options}{{after-help}}"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_command_is_in_a_group() {
        for command in crate::Cli::command().get_subcommands().filter(|command| !command.is_hide_set()) {
            let name = command.get_name();
            assert!(super::GROUPS.iter().any(|(_, names)| names.contains(&name)), "{name} has no group");
        }
    }
}
