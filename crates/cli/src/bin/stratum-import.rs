//! The program to which `stratum import` hands over.
//!
//! The readers of tables are large. A node's cap counts all of the program that it runs, so `stratum` itself is
//! linked without them (journal/program-size.md).

fn main() -> std::process::ExitCode {
    stratum_cli::main(stratum_cli::import)
}
