apiVersion: v2
name: twinfer
description: One operator's twinfer servers
version: 0.3.0
appVersion: 0.3.0
