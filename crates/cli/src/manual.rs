//! `allmend manual`: man pages and shell completions, made from the same text as `--help`.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::{Cli, mount_helper};

/// Write the man pages, and completions for bash, fish and zsh.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  allmend manual /tmp/manual && man -M /tmp/manual allmend-mount")]
pub struct Args {
    /// Where to put them.
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.write()
        .with_context(|| format!("cannot write to {}; choose another directory", args.dir.display()))?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn write(&self) -> Result<()> {
        fs::create_dir_all(self.dir.join("man8"))?;
        for shell in [Shell::Bash, Shell::Fish, Shell::Zsh] {
            clap_complete::generate_to(shell, &mut Cli::command(), "allmend", &self.dir)?;
        }
        for mut command in [Cli::command().disable_help_subcommand(true), mount_helper::Args::command()] {
            command.build();
            self.write_pages(&command)?;
        }
        Ok(())
    }

    fn write_pages(&self, command: &clap::Command) -> Result<()> {
        let name = command.get_display_name().unwrap_or(command.get_name());
        let mut page = Vec::new();
        let source = concat!("allmend ", env!("CARGO_PKG_VERSION"));
        clap_mangen::Man::new(command.clone()).section("8").source(source).render(&mut page)?;
        // The generator files everything under section 1 when it refers to it, and has no name for examples.
        let page = String::from_utf8(page)?.replace("(1)\n", "(8)\n").replace(".SH EXTRA", ".SH NOTES\n.nf");
        // Its synopsis leaves out the value of an option that has only a short name.
        let page = page.replace(r"[\fB\-o \fR]", r"[\fB\-o\fR \fIOPTIONS\fR]");
        fs::write(self.dir.join(format!("man8/{name}.8")), page)?;
        command.get_subcommands().filter(|it| !it.is_hide_set()).try_for_each(|it| self.write_pages(it))
    }
}
