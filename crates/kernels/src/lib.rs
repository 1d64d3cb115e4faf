//! Arithmetic whose bits depend on neither order nor processor.
