# `make docs` builds this site. Paths are from the repository's root: see docs/gather.py.
site_name: Stratum
docs_dir: build/docs
use_directory_urls: false

theme:
  name: material
  font: false
  features: [navigation.sections, navigation.footer, content.code.copy, search.highlight]
  palette:
    - { media: "(prefers-color-scheme: light)", scheme: default }
    - { media: "(prefers-color-scheme: dark)", scheme: slate }

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences:
      custom_fences:
        - { name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format "" }
  - toc: { permalink: true }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            allow_inspection: false
            filters: ["!^_"]
            inherited_members: true
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_if_no_docstring: true
            show_labels: false
            show_root_heading: true
            show_signature_annotations: true
            show_source: false

nav:
  - Home: README.md
  - Getting started:
      - docs/quickstart.md
      - docs/from-pyg.md
      - docs/study.md
      - docs/limits.md
  - Data:
      - docs/datasets.md
      - docs/tables.md
      - docs/large-datasets.md
  - Training:
      - docs/models.md
      - docs/links.md
      - docs/precision.md
      - docs/staleness.md
      - docs/observing.md
      - docs/runs.md
  - On a cluster:
      - docs/operations.md
      - docs/ray.md
      - docs/slurm.md
      - docs/planning.md
      - docs/machines.md
      - docs/changing-plans.md
      - docs/shares.md
      - docs/faults.md
      - docs/etcd.md
      - docs/security.md
  - Measurements:
      - docs/time-to-score.md
      - docs/scaling.md
      - docs/halvard.md
  - Reference:
      - docs/api.md
      - docs/reference.md
      - docs/dataset-format.md
      - docs/glossary.md
      - docs/known-issues.md
      - CHANGELOG.md
  - How it works:
      - docs/promises.md
      - docs/architecture.md
      - docs/exchange.md
      - docs/protocol.md
      - docs/recovery.md
      - journal/README.md
      - CONTRIBUTING.md
