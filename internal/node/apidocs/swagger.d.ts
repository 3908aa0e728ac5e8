// The part of Swagger UI that start.js uses.
declare function SwaggerUIBundle(options: {url: string; dom_id: string; deepLinking: boolean}): unknown;
